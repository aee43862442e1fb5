#include "gateway/frames/loan_desk.h"

#include "common/net/detours.h"
#include "common/net/ticket.h"
#include "common/protocol/convert.h"
#include "common/protocol/task_blocks.h"

namespace dlvr {
namespace {

constexpr size_t kMostKeyBytes = 64;

// Just the blocks that the task draws.
wire::LoanTerms terms_for(const Subject& subject, const Task& task, const Lender& lender) {
  wire::LoanTerms terms;
  *terms.mutable_of() = to_wire(lender.of_colours && subject.colours ? subject.colours->timestep : subject.timestep);
  *terms.mutable_geometry() = to_wire(subject.geometry);
  for_each_drawn_block(subject.geometry, task, [&](const DrawnBlock& block) { terms.add_blocks(block.id); });
  return terms;
}

}  // namespace

LoanDesk::LoanDesk(Node& node, LoanDirectory& directory)
    : fleet_(node.fleet()), detours_(node.detours()), directory_(directory) {
  node.router().on<wire::Lending>(Role::holder,
                                  [this](const Incoming<wire::Lending>& in) { take(*in.from, in.message); });
  fleet_.on_liveness([this](const FleetMember& member) { enrol(member); });
  fleet_.on_disconnect([this](const FleetMember& member) {
    keys_.erase(member.id);
    directory_.forget(member.id);
  });
}

// A loan by a detour would speed no frame up. Only colours come that way, since nothing can be drawn without them.
void LoanDesk::enrol(const FleetMember& member) {
  if (member.is_dialable && keys_.contains(member.id)) directory_.add_lender(member.id);
}

void LoanDesk::take(const Connection& from, const wire::Lending& message) {
  const FleetMember* member = fleet_.find(from);
  if (!member) return;
  require_wire(message.bricks_size() == message.bytes_size() && message.key().size() <= kMostKeyBytes, "list of loans");
  if (!message.key().empty()) {
    keys_[member->id] = message.key();
    enrol(*member);
  }
  for (int n = 0; n < message.bricks_size(); ++n) directory_.note(member->id, message.bricks(n), message.bytes(n));
}

std::optional<Order> LoanDesk::with_tickets(HolderId borrower, const Order& order) const {
  if (std::ranges::all_of(order.tasks, [](const Task& task) { return task.lenders.empty(); })) return std::nullopt;
  Order filled = order;
  const FleetMember* bearer = fleet_.find(borrower);
  for (Task& task : filled.tasks) {
    for (Lender& lender : task.lenders) {
      const FleetMember* member = fleet_.find(lender.id);
      const auto key = keys_.find(lender.id);
      if (!bearer || !member || key == keys_.end()) continue;  // It has just gone, and the borrower passes over it.
      lender.name = member->name;
      lender.address = member->address;
      if (auto detour = lender.of_colours ? detours_.with_last_resort(lender.id) : detours_.to(lender.id))
        lender.detour = std::make_shared<const wire::Detour>(std::move(*detour));
      lender.ticket = make_ticket(key->second, bearer->name, terms_for(*order.subject, task, lender));
    }
  }
  return filled;
}

}  // namespace dlvr
