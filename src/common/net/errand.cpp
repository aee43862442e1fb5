#include "common/net/errand.h"

#include <boost/asio/read.hpp>
#include <boost/asio/write.hpp>

#include "common/base/fault.h"

namespace dlvr {
namespace {

using Length = uint16_t;
constexpr Length kMostBytes = 1024;

}  // namespace

Async<> say_errand(TlsStream& stream, const wire::Errand& errand) {
  const auto length = static_cast<Length>(errand.ByteSizeLong());
  std::string bytes(reinterpret_cast<const char*>(&length), sizeof(length));
  errand.AppendToString(&bytes);
  co_await asio::async_write(stream, asio::buffer(bytes), asio::use_awaitable);
}

Async<std::optional<wire::Errand>> hear_errand(TlsStream& stream) {
  if (!is_errand(stream)) co_return std::nullopt;
  Length length = 0;
  co_await asio::async_read(stream, asio::buffer(&length, sizeof(length)), asio::use_awaitable);
  if (length > kMostBytes) throw Fault(FaultKind::too_large, "message_too_large", "an errand is too long");
  std::string bytes(length, '\0');
  co_await asio::async_read(stream, asio::buffer(bytes), asio::use_awaitable);
  wire::Errand errand;
  if (!errand.ParseFromString(bytes)) throw Fault(FaultKind::bad_input, "bad_message", "a malformed errand arrived");
  co_return errand;
}

asio::ip::tcp::socket move_to(asio::io_context& loop, asio::ip::tcp::socket& socket) {
  const asio::ip::tcp protocol = socket.local_endpoint().protocol();
  return {loop, protocol, socket.release()};
}

}  // namespace dlvr
