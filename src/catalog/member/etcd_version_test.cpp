#include "catalog/member/etcd_version.h"

#include <gmock/gmock.h>

#include "common/base/fault.h"

namespace dlvr {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

std::string objection(std::string_view own, std::string_view server, std::string_view catalog) {
  try {
    require_next_etcd(EtcdVersion::find_in(own).value(),
                      {EtcdVersion::find_in(server).value(), EtcdVersion::find_in(catalog)}, "the disk");
    return "";
  } catch (const Fault& fault) {
    return fault.what();
  }
}

TEST(EtcdVersion, IsFoundInWhatEtcdPrints) {
  EXPECT_EQ(EtcdVersion::find_in("etcdctl version: 3.5.16\nAPI version: 3.5\n"), (EtcdVersion{5, 16}));
  EXPECT_EQ(EtcdVersion::find_in("3.6.0-rc.1"), (EtcdVersion{6, 0}));
  for (const char* text : {"", "not_decided", "3.0.0", "3.5", "4.5.0", "13.5.0", "3.99999999999.0"}) {
    EXPECT_EQ(EtcdVersion::find_in(text), std::nullopt) << text;
  }
}

TEST(EtcdVersion, OnlyKnownOnesAreSupported) {
  for (const std::string version : {"3.4.23", "3.5.6", "3.5.30", "3.6.0", "3.7.5"}) {
    EXPECT_EQ(supported_etcd("etcd Version: " + version + "\nGo Version: go1.19.8\n").to_string(), version);
  }
  for (const std::string version : {"3.3.25", "3.5.5", "3.8.0", "4.0.0", "unknown"}) {
    EXPECT_THAT([&] { supported_etcd("etcd Version: " + version + "\nOther: 3.5.16\n"); },
                ThrowsMessage<Fault>(HasSubstr(version)));
  }
}

TEST(EtcdVersion, EachSeriesTakesOverFromTheOneBefore) {
  EXPECT_EQ(objection("3.5.16", "3.4.23", "3.4.0"), "");
  EXPECT_EQ(objection("3.5.30", "3.5.16", "3.5.0"), "");
  EXPECT_EQ(objection("3.6.18", "3.5.26", "3.5.0"), "");
  EXPECT_EQ(objection("3.7.5", "3.6.18", "3.6.0"), "");
}

TEST(EtcdVersion, NoSeriesIsSkipped) {
  EXPECT_THAT(objection("3.6.18", "3.4.23", "3.4.0"), HasSubstr("first run all members on 3.5"));
  EXPECT_THAT(objection("3.6.18", "3.4.23", "3.0.0"), HasSubstr("first run all members on 3.5"));
  EXPECT_THAT(objection("3.6.18", "3.5.30", "3.4.0"), HasSubstr("first run all members on 3.5"));
  EXPECT_THAT(objection("3.7.5", "3.5.30", "3.5.0"), HasSubstr("first run all members on 3.6"));
}

TEST(EtcdVersion, TheListOfMembersIsMendedBefore36ReadsIt) {
  EXPECT_THAT(objection("3.6.18", "3.5.25", "3.5.0"), HasSubstr("all members on 3.5.26"));
}

TEST(EtcdVersion, AMemberGoesBackOnlyUntilTheCatalogHasRisen) {
  EXPECT_EQ(objection("3.4.23", "3.5.16", "3.4.0"), "");
  EXPECT_THAT(objection("3.4.23", "3.5.16", "3.5.0"), HasSubstr("install 3.5 here"));
  EXPECT_THAT(objection("3.4.23", "3.5.16", "not_decided"), HasSubstr("install 3.5 here"));
  EXPECT_THAT(objection("3.4.23", "3.4.0", "3.5.0"), HasSubstr("install 3.5 here"));
}

TEST(EtcdVersion, MembersJoinACatalogThatWasRestoredFromAnOldBackUp) {
  EXPECT_EQ(objection("3.7.5", "3.7.1", "3.4.0"), "");
  EXPECT_THAT(objection("3.4.23", "3.7.1", "3.4.0"), HasSubstr("cannot go back"));
}

}  // namespace
}  // namespace dlvr
