#include "tools/client/line.h"

#include <boost/asio/co_spawn.hpp>
#include <boost/asio/connect.hpp>
#include <boost/asio/steady_timer.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <fmt/core.h>

#include <future>
#include <thread>

namespace dlvr {
namespace {

namespace asio = boost::asio;
using asio::ip::tcp;

constexpr std::chrono::milliseconds kLookUpCheckPeriod(1);

bool is_address(const std::string& host) {
  boost::system::error_code error;
  asio::ip::make_address(host, error);
  return !error;
}

std::unique_ptr<asio::ssl::context> tls_context(const Access& access, const Url& url) {
  if (!url.secure) {
    if (url.is_loopback()) return nullptr;
    throw Fault(FaultKind::bad_input, "bad_url", "use https:// for " + url.host + ": http:// would expose your token");
  }
  auto context = std::make_unique<asio::ssl::context>(asio::ssl::context::tls_client);
  access.ca_file.empty() ? context->set_default_verify_paths() : context->load_verify_file(access.ca_file);
  context->set_verify_mode(asio::ssl::verify_peer);
  // A holder's certificate from 0.2.0 has no hosts, and its name must not count as one.
  X509_VERIFY_PARAM* checks = SSL_CTX_get0_param(context->native_handle());
  X509_VERIFY_PARAM_set_hostflags(checks, X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  is_address(url.host) ? X509_VERIFY_PARAM_set1_ip_asc(checks, url.host.c_str())
                       : X509_VERIFY_PARAM_set1_host(checks, url.host.c_str(), 0);
  return context;
}

// Null for an error that may pass.
const char* mistake_behind(const boost::system::error_code& error, long verdict) {
  if (error == asio::error::host_not_found) return "there is no such host";
  if (error.category() != asio::error::get_ssl_category()) return nullptr;
  const int reason = ERR_GET_REASON(error.value());
  if (reason == SSL_R_WRONG_VERSION_NUMBER) return "it does not speak TLS. Should the URL begin with http://?";
  if (reason != SSL_R_CERTIFICATE_VERIFY_FAILED) return nullptr;
  if (verdict == X509_V_ERR_CERT_HAS_EXPIRED) {
    return "its certificate has expired, or this machine's clock is wrong. The operator renews it: `dlvr keys renew`";
  }
  if (verdict == X509_V_ERR_CERT_NOT_YET_VALID)
    return "its certificate is not valid yet. Is this machine's clock right?";
  return "its certificate is not trusted for that host. Is --ca-file the cluster's cluster-ca.pem?";
}

}  // namespace

Line::Line(const Access& access, const Url& url)
    : url_(url), tls_(tls_context(access, url)), stream_(tcp::socket(io_), tls_.get()) {}

// Asio cannot cancel a look-up that has begun, and waits for it when its loop is destroyed. So that a silent name
// server cannot hold a call past its deadline, the look-up has a thread that nobody waits for.
asio::awaitable<tcp::resolver::results_type> Line::look_up_host() {
  std::packaged_task<tcp::resolver::results_type()> look_up([url = url_] {
    asio::io_context io;
    return tcp::resolver(io).resolve(url.host, url.port);
  });
  auto endpoints = look_up.get_future();
  is_address(url_.host) ? look_up() : std::thread(std::move(look_up)).detach();
  asio::steady_timer timer(io_);
  while (!closed_ && endpoints.wait_for(Duration()) != std::future_status::ready) {
    timer.expires_after(kLookUpCheckPeriod);
    co_await timer.async_wait(asio::use_awaitable);
  }
  if (closed_) throw boost::system::system_error(asio::error::operation_aborted);
  co_return endpoints.get();
}

asio::awaitable<void> Line::open() {
  co_await connect();
  co_await secure();
}

asio::awaitable<void> Line::connect() {
  const auto endpoints = co_await look_up_host();
  co_await asio::async_connect(stream_.next_layer(), endpoints, asio::use_awaitable);
  stream_.next_layer().set_option(tcp::no_delay(true));
}

asio::awaitable<void> Line::secure() {
  if (auto* tls = stream_.tls()) {
    // The name that a client asks for may not be an address (RFC 6066).
    if (!is_address(url_.host)) SSL_set_tlsext_host_name(tls->native_handle(), url_.host.c_str());
    co_await tls->async_handshake(asio::ssl::stream_base::client, asio::use_awaitable);
  }
}

void Line::close() {
  closed_ = true;
  stream_.next_layer().close();
}

void Line::run(asio::awaitable<void> task, const Time& deadline) {
  std::optional<std::exception_ptr> outcome;
  asio::co_spawn(io_, std::move(task), [&](std::exception_ptr error) { outcome = std::move(error); });
  io_.restart();
  while (!outcome && io_.run_one_until(deadline)) {
  }
  if (outcome && !*outcome) return;

  const bool timed_out = !outcome;
  close();
  io_.restart();
  while (!outcome) io_.run_one();
  std::string cause = "timed out";
  try {
    if (!timed_out) std::rethrow_exception(*outcome);
  } catch (const boost::system::system_error& error) {
    cause = error.code() == asio::ssl::error::stream_truncated ? "it closed the connection" : error.code().message();
    const long verdict = stream_.tls() ? SSL_get_verify_result(stream_.tls()->native_handle()) : X509_V_OK;
    if (const char* mistake = mistake_behind(error.code(), verdict)) {
      throw Fault(FaultKind::unavailable, kBadSetup, fmt::format("cannot use {}: {}", url_.authority, mistake));
    }
  }
  throw Fault(FaultKind::unavailable, "no_answer", fmt::format("no answer from {}: {}", url_.authority, cause));
}

}  // namespace dlvr
