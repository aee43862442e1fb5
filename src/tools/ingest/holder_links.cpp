#include "tools/ingest/holder_links.h"

#include <boost/asio/executor_work_guard.hpp>

#include <thread>

#include "common/net/endpoint.h"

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

Async<> put_on(Endpoint& endpoint, wire::IngestHolder holder, wire::PutBlocks message, Attachment voxels,
               HolderLinks::Answered answered) {
  std::optional<Fault> failure;
  try {
    const auto connection = co_await endpoint.dial_shared(holder.address(), Role::holder, holder.name(), kDialTimeout);
    const auto under_way = std::make_shared<bool>();
    const Duration patience = kStallTimeout + from_seconds(static_cast<double>(voxels.size()) / kSlowestStoreBytesPerS);
    spawn(endpoint.loop(), watch_for_stall(connection, under_way, patience));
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
  std::jthread thread;
};

HolderLinks::HolderLinks(const std::string& authority_pem, unsigned threads) {
  while (loops_.size() < threads) loops_.push_back(std::make_unique<Loop>(authority_pem));
}

HolderLinks::~HolderLinks() = default;

void HolderLinks::put(const wire::IngestHolder& holder, wire::PutBlocks message, Attachment voxels, Answered answered) {
  Loop& loop = *loops_[holder.id() % loops_.size()];
  spawn(loop.context, put_on(loop.endpoint, holder, std::move(message), std::move(voxels), std::move(answered)));
}

}  // namespace dlvr
