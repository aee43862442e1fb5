#include "holder/queue/load_news.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

using namespace std::chrono_literals;

const Time kStart = Time() + 1h;

HolderLoad urgent_for(double seconds) { return {.backlog_s = {seconds, seconds, seconds, seconds}}; }

TEST(LoadNews, SmallOrdersAreNewsOnlyOnceTheyAddUp) {
  LoadNews news;
  EXPECT_FALSE(news.is_news(urgent_for(0.02), 6, kStart));
  EXPECT_TRUE(news.is_news(urgent_for(0.04), 6, kStart));
}

TEST(LoadNews, WorkThatHasBeenToldOfIsNoNews) {
  LoadNews news;
  EXPECT_TRUE(news.is_news(urgent_for(1), 6, kStart));
  EXPECT_FALSE(news.is_news(urgent_for(0.51), 6, kStart + 500ms));
  EXPECT_TRUE(news.is_news(urgent_for(0.6), 6, kStart + 500ms));
}

TEST(LoadNews, BackgroundWorkIsNoNews) { EXPECT_FALSE(LoadNews().is_news({.backlog_s = {0, 0, 0, 60}}, 6, kStart)); }

TEST(LoadNews, MoreGatewaysDoNotMakeMoreMessages) {
  for (const int gateways : {2, 20, 200}) {
    LoadNews news;
    int messages = 0;
    for (int ms = 0; ms < 10'000; ++ms)
      messages += gateways * news.is_news(urgent_for(ms + 1), gateways, kStart + ms * 1ms);
    EXPECT_NEAR(messages, 2000, 200) << gateways;
  }
}

TEST(LoadNews, ASlowHolderTellsItSeldom) {
  const auto is_told_twice = [](double speed) {
    LoadNews news;
    HolderLoad load = urgent_for(1);
    load.speed = speed;
    return news.is_news(load, 6, kStart) && news.is_news(load, 6, kStart + 100ms);
  };
  EXPECT_TRUE(is_told_twice(3e8));
  EXPECT_FALSE(is_told_twice(1e7));
}

}  // namespace
}  // namespace dlvr
