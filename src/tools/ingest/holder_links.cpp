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

// A holder takes nothing large on a connection until it has seen a grant there (common/net/guest.h).
class Introductions {
 public:
  Async<> introduce(uint32_t holder, ConnectionPtr connection, const wire::PutBlocks& put) {
    const std::function put_nothing = [&]() -> Async<> {
      wire::PutBlocks nothing = put;
      nothing.clear_copies();
      nothing.mutable_geometry()->clear_splits();
      co_await connection->call<wire::Stored>(nothing, Lane::bulk, kLongestPut);
      introduced_[holder] = connection;
    };
    if (introduced_[holder].lock() != connection) co_await under_way_.run_or_join(connection.get(), put_nothing);
  }

 private:
  std::map<uint32_t, std::weak_ptr<Connection>> introduced_;
  SingleFlight<const Connection*> under_way_;
};

Async<> put_on(Endpoint& endpoint, Introductions& introductions, wire::IngestHolder holder, wire::PutBlocks message,
               Attachment voxels, HolderLinks::Answered answered) {
  std::optional<Fault> failure;
  try {
    const auto connection = co_await dial_source(endpoint, holder, kDialTimeout);
    const auto under_way = std::make_shared<bool>();
    const Duration patience = kStallTimeout + from_seconds(static_cast<double>(voxels.size()) / kSlowestStoreBytesPerS);
    spawn(endpoint.loop(), watch_for_stall(connection, under_way, patience));
    co_await introductions.introduce(holder.id(), connection, message);
    co_await connection->call<wire::Stored>(message, Lane::bulk, kLongestPut, voxels);
  } catch (const Fault& fault) {
    failure = fault;
  }
  answered(std::move(failure));
}

}  // namespace

struct HolderLinks::Loop {
  explicit Loop(const std::string& authority_pem) : endpoint(context, Credentials::anonymous(authority_pem)) {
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

HolderLinks::HolderLinks(const std::string& authority_pem, unsigned threads) {
  while (loops_.size() < threads) loops_.push_back(std::make_unique<Loop>(authority_pem));
}

HolderLinks::~HolderLinks() = default;

void HolderLinks::put(const wire::IngestHolder& holder, wire::PutBlocks message, Attachment voxels, Answered answered) {
  Loop& loop = *loops_[holder.id() % loops_.size()];
  spawn(loop.context,
        put_on(loop.endpoint, loop.introductions, holder, std::move(message), std::move(voxels), std::move(answered)));
}

}  // namespace dlvr
