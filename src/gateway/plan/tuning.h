// The scheduler's numbers that are worth experimenting with. docs/internals/scheduling.md explains the model that they
// belong to, and journal/one-deadline.md what each gains. Any can be set in `policy.schedule`, as NAME:NUMBER.
#pragma once

namespace dlvr {

struct Tuning {
  // Prices.
  double favour = 2.5;    // A frame pays less by its error to this power.
  double base = 4.3;      // The logarithm of each price as soon as frames meet.
  double surge = 700;     // A backlog raises it by this times the cube of its share of a frame's time.
  double steepness = 14;  // A pass that takes all of its time raises the logarithm of its own price by this.
  double target = 0.3;    // The backlog that prices aim at, in seconds.
  double gain = 4;        // How fast the logarithm follows a lasting backlog, in a second.
  double declined = 20;   // A second of the fleet's work that is handed back raises the logarithm by this.
  double poor = 5;        // A frame with a greater mean squared error waits for the load to pass, and asks again.
  double crowding = 2;    // In the backlog, a holder counts by its usual wait to this power.

  // Planning.
  double overshoot = 1.25;  // Work that is predicted to need over this many times the time left is not sent.
  double risk = 0.4;        // The chance that a piece which needs all of its time ends a level coarser.
  double twins = 0.2;       // A sketch goes to two groups while less than this share of the fleet has urgent work.

  // Borrowing.
  double borrow = 0.6;  // Idle holders may help with a piece that would take its own holders more seconds than this.
  double borrow_aim = 0.45;  // They join until it would take this long.
  double borrow_gain = 1.5;  // Each must draw this many times the effort of its loan, and more as prices rise.

  // Recovery.
  double rescue = 0.3;    // Times the root of a frame's seconds: the time at its end that is kept for backups.
  double patience = 0.5;  // Work is overdue once it has taken this share longer than expected.
  double give_up = 0.25;  // A pass gives way to a smaller one once this share of it has been handed back.
};

}  // namespace dlvr
