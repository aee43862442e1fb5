#include "tools/bench/spool.h"

#include <unistd.h>

#include <system_error>

namespace dlvr {
namespace {

void require(bool holds) {
  if (!holds) throw std::system_error(errno, std::generic_category(), "cannot keep frames in a temporary file");
}

}  // namespace

Spool::Spool() : file_(std::tmpfile(), std::fclose) { require(file_ != nullptr); }

Spool::Ticket Spool::put(std::string_view bytes) {
  const Ticket ticket{end_.fetch_add(bytes.size()), bytes.size()};
  require(pwrite(fileno(file_.get()), bytes.data(), bytes.size(), static_cast<off_t>(ticket.offset)) ==
          std::ssize(bytes));
  return ticket;
}

std::string Spool::get(const Ticket& ticket) const {
  std::string bytes(ticket.size, '\0');
  require(pread(fileno(file_.get()), bytes.data(), bytes.size(), static_cast<off_t>(ticket.offset)) ==
          std::ssize(bytes));
  return bytes;
}

}  // namespace dlvr
