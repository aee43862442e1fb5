// Every number that shapes a scheduling decision. docs/scheduling.md explains the model that they belong to, and
// journal/scheduler.md what each rule gains. Any of them can be set in `policy.schedule`, as NAME:NUMBER.
#pragma once

namespace dlvr {

struct Tuning {
  // Prices.
  double favour = 1.5;    // A frame pays less by its error to this power.
  double base = 4.3;      // The logarithm of the holders' prices as soon as frames meet.
  double surge = 20;      // A backlog raises it by this times the square of its share of a frame's time.
  double steepness = 10;  // A pass that takes all of its time raises the logarithm of its own price by this.
  double gain = 1;        // How fast the logarithm follows a lasting backlog, in a second.
  double free = 0.15;     // On an idle fleet, a frame's first finer pass gets so many seconds for nothing,
  double lone = 3;        // and pays this logarithm for more.
  double holders_target = 0.3, gateway_target = 0.2;  // The backlogs that prices aim at, in seconds.
  double declined = 15;   // A second of the fleet's work that is handed back raises the logarithm by this.
  double fullest = 0.85;  // No pass fills a resource for more than this share of its time.
  double poor = 5;        // A frame with a greater mean squared error waits for the load to pass, and asks again.

  // Planning.
  double hope = 1.25;         // Work that is predicted to take more than this many times the time left is never sent.
  double late_blocks = 2;     // Times the root of a frame's blocks: so many may be tried though they seem late.
  double floor_piece = 0.06;  // A piece of a floor is split if its holders need more seconds than this for it.
  double fine_piece = 0.2;    // The same for other passes, as a share of their time.
  double link_weight = 3;     // Splitting doubles the bytes, so pieces may be longer by this times a floor's link time.
  double floor_grain = 0.03, fine_grain = 0.15;  // Another holder joins a piece only if it saves so many seconds.
  double courtesy = 0.3;                         // Urgent work counts this share of the queue that it would pass.
  double jitter = 0.15;  // Gateways see the same reports, so each misjudges speeds by up to this, differently.

  // Borrowing.
  double borrow = 0.6;  // Idle holders may help with a piece that would take its own holders more seconds than this.
  double borrow_aim = 0.45;  // They join until it would take this long.
  double borrow_gain = 1.5;  // Each must draw this many times the effort of its loan, and more as prices rise.
  double borrow_now = 1;     // At 0, only holders that already have the tiles help.

  // Recovery.
  double risk = 0.5, hidden = 3, give_up = 0.25, twins = 0.2, rung = 0, measures = 1, urgent_backups = 1;
  double rescue = 0.3;    // Times the root of a frame's seconds: the time at its end that is kept for backups.
  double patience = 0.5;  // Urgent work is overdue once it has taken this share longer than expected.
  double overdue = 0.15;  // Other work is allowed this share of its frame's time on top of that.

  // Admission and drags.
  double backlog_margin = 2;  // A pass must fit though the backlog were this many times what it seems.
  double drag_step = 0.08;    // The least seconds between a drag's pictures.
  double drag_share = 0.3;    // The most that a drag may take of any resource.
};

}  // namespace dlvr
