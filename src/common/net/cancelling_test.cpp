#include "common/net/test_network.h"
#include "common/protocol/common.pb.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;
using Question = wire::RegionKey;

class CancellingTest : public TestNetwork {
 protected:
  CancellingTest() {
    Endpoint& holder = add(Identity{"h1", Role::holder, "g1"});
    holder.router().serve<Question, Question>(Role::gateway, [this](Incoming<Question> in) -> Async<Parcel<Question>> {
      served_ = in.stop;
      if (in.message.corner() == 1) caller_.request_stop();
      if (in.message.corner() == 2) connection_->close();
      co_await sleep_for(2 * kPatience);
      co_return Parcel<Question>();
    });
    connection_ = connect(add(Identity{"gw", Role::gateway, "g0"}), holder);
  }

  // Returns once the holder has seen that the call is over.
  std::string reason_for(uint32_t corner, Duration patience) {
    Question question;
    question.set_corner(corner);
    std::string reason =
        reason_of([&] { run(connection_->transfer<Question>(question, patience, {}, caller_.get_token())); });
    run_until([&] { return served_.stop_requested(); });
    return reason;
  }

  ConnectionPtr connection_;
  std::stop_source caller_;
  std::stop_token served_;
};

TEST_F(CancellingTest, AHolderHearsThatItsCallerHasGivenUp) { EXPECT_EQ(reason_for(1, kPatience), "stopped"); }
TEST_F(CancellingTest, AHolderHearsThatItsCallerHasTimedOut) { EXPECT_EQ(reason_for(0, 2s), "timeout"); }
TEST_F(CancellingTest, AHolderHearsThatItsCallerHasHungUp) { EXPECT_EQ(reason_for(2, kPatience), "connection_lost"); }

}  // namespace
}  // namespace dlvr
