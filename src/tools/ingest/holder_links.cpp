#include "tools/ingest/holder_links.h"

#include <boost/asio/executor_work_guard.hpp>

#include <map>
#include <thread>

#include "common/net/concurrency.h"
#include "common/net/source.h"

namespace dlvr {
namespace {

using namespace std::chrono_literals;

constexpr Duration kDialTimeout = 15s;

// A put may take any time while its bytes move, or the holder says that it is taking other writers'. Once neither
// holds, the holder has this long, and a second more for each kSlowestStoreBytesPerS, to check, write and sync.
constexpr Duration kStallTimeout = 20s;
constexpr double kSlowestStoreBytesPerS = 2e6;
constexpr Duration kLongestPut = 24h;

// Closes the connection if it stalls before `put` expires.
Async<> watch_for_stall(ConnectionPtr connection, std::weak_ptr<const void> put, Duration patience) {
  size_t unsent_bytes = 0;
  Time moved = Clock::now();
  while (!put.expired()) {
    if (connection->unsent_bytes(Lane::bulk) != unsent_bytes) moved = Clock::now();
    unsent_bytes = connection->unsent_bytes(Lane::bulk);
    if (Clock::now() - std::max(moved, connection->last_heard()) > patience) co_return connection->close();
    co_await sleep_for(1s);
  }
}

const wire::TimestepKey& timestep_of(const wire::PutBlocks& put) { return put.of(); }
const wire::TimestepKey& timestep_of(const wire::TakeBlocks& order) { return order.blocks().of(); }

// A holder takes nothing large on a connection until it has seen a grant there (common/net/guest.h).
class Introductions {
 public:
  template <class Request>
  Async<> introduce(uint32_t holder, ConnectionPtr connection, const Request& request) {
    const std::function put_nothing = [&]() -> Async<> {
      wire::PutBlocks nothing;
      *nothing.mutable_of() = timestep_of(request);
      *nothing.mutable_geometry() = request.geometry();
      nothing.mutable_geometry()->clear_splits();
      nothing.set_grant(request.grant());
      co_await connection->call<wire::Stored>(nothing, Lane::bulk, kLongestPut);
      introduced_[holder] = connection;
    };
    if (introduced_[holder].lock() != connection) co_await under_way_.run_or_join(connection.get(), put_nothing);
  }

 private:
  std::map<uint32_t, std::weak_ptr<Connection>> introduced_;
  SingleFlight<const Connection*> under_way_;
};

// An order to take overtakes the voxels that wait for the same holder.
template <class Request>
Async<> store_on(Endpoint& endpoint, Introductions& introductions, wire::IngestHolder holder, Request request,
                 Attachment voxels, size_t bytes, HolderLinks::Answered answered) {
  HolderLinks::Answer answer;
  try {
    const ConnectionPtr connection = co_await dial_source(endpoint, holder, kDialTimeout);
    const auto under_way = std::make_shared<bool>();
    const Duration patience = kStallTimeout + from_seconds(static_cast<double>(bytes) / kSlowestStoreBytesPerS);
    spawn(endpoint.loop(), watch_for_stall(connection, under_way, patience));
    co_await introductions.introduce(holder.id(), connection, request);
    const Lane lane = voxels.empty() ? Lane::control : Lane::bulk;
    Parcel<wire::Stored> reply = co_await connection->call<wire::Stored>(request, lane, kLongestPut, voxels);
    answer = std::move(reply.message);
  } catch (const Fault& fault) {
    answer = fault;
  }
  voxels = {};
  answered(answer);
}

}  // namespace

struct HolderLinks::Loop {
  Loop(const std::string& authority_pem, double mbit_s)
      : endpoint(context, Credentials::anonymous(authority_pem), {.mbit_s = mbit_s}) {
    endpoint.router().on<wire::TakingBlocks>(Role::holder, [](const auto&) {});  // Hearing it is enough.
    thread = std::jthread([this] { context.run(); });
  }
  ~Loop() { context.stop(); }

  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running = asio::make_work_guard(context);
  Endpoint endpoint;
  Introductions introductions;
  std::jthread thread;
};

HolderLinks::HolderLinks(const std::string& authority_pem, unsigned threads, double mbit_s) {
  if (mbit_s > 0) threads = 1;  // A cap belongs to one loop.
  while (loops_.size() < threads) loops_.push_back(std::make_unique<Loop>(authority_pem, mbit_s));
}

HolderLinks::~HolderLinks() = default;

void HolderLinks::put(const wire::IngestHolder& holder, wire::PutBlocks message, Attachment voxels, Answered answered) {
  Loop& loop = *loops_[holder.id() % loops_.size()];
  const size_t bytes = voxels.size();
  spawn(loop.context, store_on(loop.endpoint, loop.introductions, holder, std::move(message), std::move(voxels), bytes,
                               std::move(answered)));
}

void HolderLinks::take(const wire::IngestHolder& holder, wire::TakeBlocks order, size_t bytes, Answered answered) {
  Loop& loop = *loops_[holder.id() % loops_.size()];
  spawn(loop.context,
        store_on(loop.endpoint, loop.introductions, holder, std::move(order), {}, bytes, std::move(answered)));
}

}  // namespace dlvr
