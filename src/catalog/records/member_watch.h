#pragma once

#include <map>
#include <string>
#include <vector>

#include "catalog/records/catalog.h"

namespace dlvr {

// Asks each of the catalog's members how it is, for operators, and reports and removes those that Etcd finds damaged.
class MemberWatch {
 public:
  MemberWatch(asio::io_context& loop, Catalog& catalog, const std::vector<std::string>& addresses,
              const CredentialFiles& files, Link& link);

  // By address: "up" for a voter that has a leader, "joining" for any other that answers, or "down". A member
  // that others have contradicted is "damaged" until it has joined afresh.
  const std::map<std::string, std::string>& states() const { return states_; }
  size_t count_up() const;
  // The states can be a second old. After these two, a member is "up" only if it has answered since the first.
  Time ask_again();
  Async<> await_answers(Time asked);
  // How many voters etcd has on record, of which a quorum is a majority. 0 until a member has told.
  size_t seats() const { return seats_; }

 private:
  Async<> keep_asking(std::string address, std::unique_ptr<MemberClient> member);
  bool is_on_record(const std::string& address) const;
  Async<> count_seats(MemberClient& member);
  Async<> note_answer(std::string address, std::string answer, const char* state);

  Catalog& catalog_;
  std::map<std::string, std::string> states_;
  std::map<std::string, MemberId> found_damaged_;  // By this gateway.
  std::map<std::string, Time> asked_at_;           // When the question that gave each state was put.
  Time wanted_since_;
  Signal wanted_, answered_;
  size_t seats_ = 0;
};

}  // namespace dlvr
