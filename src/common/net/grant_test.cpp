#include "common/net/grant.h"

#include "common/net/test_network.h"
#include "common/protocol/common.pb.h"
#include "common/protocol/net.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

class GrantTest : public TestNetwork {
 protected:
  static std::string grant_by(const Credentials& signer, Duration lifetime = 1min) {
    wire::TimestepKey payload;
    payload.set_timestep(42);
    return sign_grant(signer, payload, lifetime);
  }

  std::string refusal(const std::string& grant) {
    return reason_of([&] { checker_.open<wire::TimestepKey>(grant); });
  }

  void tell_clock(const Credentials& sender, int64_t ahead_s) {
    wire::Ping ping;
    ping.set_grant_clock_s(grant_clock_s() + ahead_s);
    run(connect(add(sender), holder_)->call<wire::Ping>(ping, Lane::control, kPatience));
  }

  Credentials gateway_ = authority_.issue({"gw", Role::gateway});
  Endpoint& holder_ = add(Identity{"h1", Role::holder});
  GrantChecker checker_{holder_};
};

TEST_F(GrantTest, OpensToItsPayloadAndToNoOtherType) {
  const std::string grant = grant_by(gateway_);
  EXPECT_EQ(checker_.open<wire::TimestepKey>(grant).timestep(), 42);
  EXPECT_EQ(reason_of([&] { checker_.open<wire::RegionKey>(grant); }), "bad_grant");
}

TEST_F(GrantTest, OnlyThisClustersGatewaysCanSign) {
  EXPECT_EQ(refusal(grant_by(holder_.credentials())), "bad_grant");
  EXPECT_EQ(refusal(grant_by(Authority::create("test").issue({"gw", Role::gateway}))), "bad_grant");
  EXPECT_EQ(refusal(grant_by({.certificate = gateway_.certificate, .key = holder_.credentials().key})), "bad_grant");
  const Authority holder_as_authority{holder_.credentials().certificate, holder_.credentials().key};
  EXPECT_EQ(refusal(grant_by(holder_as_authority.issue({"gw", Role::gateway}))), "bad_grant");
  EXPECT_EQ(refusal(""), "bad_grant");
}

TEST_F(GrantTest, AProofOutlastsItsLifetimeButStillNeedsAGateway) {
  GrantChecker proofs(holder_, GrantChecker::Of::proofs);
  EXPECT_EQ(proofs.open<wire::TimestepKey>(grant_by(gateway_, -24h)).timestep(), 42);
  for (const Credentials& signer : {holder_.credentials(), Authority::create("test").issue({"gw", Role::gateway})})
    EXPECT_EQ(reason_of([&] { proofs.open<wire::TimestepKey>(grant_by(signer)); }), "bad_grant");
}

TEST_F(GrantTest, ItsTermsCannotBeChanged) {
  std::string grant = grant_by(gateway_);
  grant[grant.find("\x10\x2A") + 1] = 43;
  EXPECT_EQ(refusal(grant), "bad_grant");
}

TEST_F(GrantTest, ExpiresByItsOwnGatewaysClock) {
  tell_clock(gateway_, -5 * 3600);
  EXPECT_EQ(refusal(grant_by(gateway_, -4h)), "no fault");
  EXPECT_EQ(refusal(grant_by(gateway_, -6h)), "expired_grant");
  tell_clock(gateway_, 5 * 3600);
  EXPECT_EQ(refusal(grant_by(gateway_, 4h)), "expired_grant");
  EXPECT_EQ(refusal(grant_by(authority_.issue({"other", Role::gateway}), 4h)), "no fault");
}

TEST_F(GrantTest, OnlyAGatewayCanTellItsClock) {
  tell_clock(authority_.issue({"gw", Role::holder}), -5 * 3600);
  EXPECT_EQ(refusal(grant_by(gateway_, -4h)), "expired_grant");
}

TEST_F(GrantTest, EndsWithItsLifetimeOrItsGateway) {
  EXPECT_EQ(refusal(grant_by(gateway_, -2min)), "expired_grant");
  const std::string grant = grant_by(gateway_);
  EXPECT_EQ(refusal(grant), "no fault");
  holder_.revoke("gw");
  EXPECT_EQ(refusal(grant), "bad_grant");
}

}  // namespace
}  // namespace dlvr
