#include "common/node/config.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include "common/base/fault.h"
#include "common/base/text_file.h"

namespace dlvr {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;
using testing::ThrowsMessage;

class ConfigTest : public testing::Test {
 protected:
  ~ConfigTest() override { fs::remove_all(dir_); }

  NodeConfig load(const std::string& more) const {
    write_private_text(file_, "name = 'h1'\ndata_dir = 'data'\nkeys_dir = '/keys'\nlisten = 'a:1'\n" + more);
    return NodeConfig::load(file_);
  }

  fs::path dir_ = fs::temp_directory_path() / ("dlvr-config-" + std::to_string(getpid()));
  fs::path file_ = dir_ / "node.toml";
};

TEST_F(ConfigTest, PathsStartAtTheFileAndAdvertiseFollowsListen) {
  const NodeConfig config = load("");
  EXPECT_EQ(config.data_dir, dir_ / "data");
  EXPECT_EQ(config.keys_dir, "/keys");
  EXPECT_EQ(config.advertise, "a:1");
}

TEST_F(ConfigTest, WhatIsSetSurvivesSaving) {
  NodeConfig config = load("");
  for (const char* setting : {"repair_grace_s=3", "holder.gateways=['a:1','b:2']", "role=gateway", "group=a \"b\""})
    config.set(setting);
  config.save(file_);
  const NodeConfig loaded = NodeConfig::load(file_);
  EXPECT_EQ(loaded.policy.repair_grace_s, 3);
  EXPECT_THAT(loaded.holder.gateways, testing::ElementsAre("a:1", "b:2"));
  EXPECT_EQ(loaded.role, Role::gateway);
  EXPECT_EQ(loaded.group, "a \"b\"");
  EXPECT_EQ(fs::status(file_).permissions(), fs::perms::owner_read | fs::perms::owner_write);
}

TEST_F(ConfigTest, ARefusalNamesTheKey) {
  const auto expect_refusal = [&](const char* line, const char* key) {
    EXPECT_THAT([&] { load(line); }, ThrowsMessage<Fault>(HasSubstr(key)));
  };
  expect_refusal("holder.cash_mb = 1", "holder.cash_mb");
  expect_refusal("holder.cache_mb = 'big'", "holder.cache_mb");
  expect_refusal("holder.cache_mb = -1", "holder.cache_mb");
  expect_refusal("status_listen = '0.0.0.0:9'", "status_listen");
  expect_refusal("= 3", "line 5");
}

}  // namespace
}  // namespace dlvr
