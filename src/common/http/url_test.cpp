#include "common/http/url.h"

#include <gtest/gtest.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

TEST(Url, HasAHostAndAPort) {
  const Url v6("http://[::1]:8080/"), named("https://127.0.0.1.example.org");
  EXPECT_EQ(v6.host + " " + v6.port + " " + v6.authority, "::1 8080 [::1]:8080");
  EXPECT_TRUE(v6.is_loopback());
  EXPECT_EQ(named.port, "443");
  EXPECT_EQ(v6.prefix, "");
  EXPECT_EQ(Url("https://hub/user/ada%40lab/proxy/7443/").prefix, "/user/ada%40lab/proxy/7443");
  EXPECT_FALSE(named.is_loopback());
  for (const char* text :
       {"host:80", "ftp://host", "http://host/a b", "http://host/?a", "http://host/#a", "http://user@host", ""}) {
    EXPECT_THROW(Url{text}, Fault) << text;
  }
}

TEST(Url, AnyTextSurvivesAsOneSegment) {
  const std::string text = "a/b?c d%\r\né";
  EXPECT_EQ(percent_encode(text), "a%2Fb%3Fc%20d%25%0D%0A%C3%A9");
  EXPECT_EQ(percent_decode(percent_encode(text)), text);
  for (const char* bad : {"%", "%4", "%4g", "%-1"}) EXPECT_THROW(percent_decode(bad), Fault) << bad;
}

}  // namespace
}  // namespace dlvr
