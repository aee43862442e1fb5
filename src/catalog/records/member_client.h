#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "common/net/async.h"
#include "common/net/credentials.h"
#include "common/net/link.h"

namespace dlvr {

// HTTPS to one etcd member, over connections that are kept for reuse. Every failure is an unavailable Fault.
class MemberClient {
 public:
  // What a Fault says of such a member.
  static constexpr const char* kOtherAuthority =
      "has keys of another authority: install the latest `dlvr keys renew` on every catalog member and gateway";

  using Headers = std::map<std::string, std::string>;
  // What to do with a member that has started cold, and has yet to mark the catalog: see member/cold_start.h.
  enum class IfCold { call, refuse };
  // Every request bears `headers`.
  MemberClient(const std::string& address, const CredentialFiles& files, Link& link, IfCold if_cold = IfCold::call,
               Headers headers = {});
  ~MemberClient();

  // Is told how much of a long answer has come. It gives the call's new deadline, or throws a Fault to give it up.
  using Progress = std::function<Time(size_t bytes)>;

  // Without a body, it is a GET.
  Async<std::string> post(std::string path, std::shared_ptr<const std::string> body, Time deadline,
                          Progress progress = nullptr);
  Async<std::string> get(std::string path, Time deadline) { return post(std::move(path), nullptr, deadline); }

  // Of the certificate that the member showed last, in seconds since 1970. 0 before the first.
  int64_t certificate_expiry() const;

  // Hands over each line of an endless answer. Ends only by throwing, which `on_line` may do too. One at a time.
  Async<> stream(std::string path, std::string body, std::function<Async<>(std::string)> on_line);
  void stop_stream();
  // When bytes of a line that is not yet whole last came.
  Time stream_heard() const;

  // The catalog's id in hexadecimal, if the last answer named it, as those on a peer port do.
  const std::string& cluster_header() const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace dlvr
