// Who gets a core first. All of it is advice to the system, and holds for the calling thread and those that it starts.
#pragma once

namespace dlvr {

constexpr int kNicest = 19;

void be_nicer_by(int niceness);

// For a thread that mostly waits, and should not wait again for a core when it wakes. Its share stays the same. Linux
// heeds it from 6.12 on.
void take_short_turns();

// The thread gets next to nothing of a core that any other wants. There is no way back.
void run_only_on_idle_cores();

// Linux may share cores out among sessions first, and a session has a niceness of its own. Safe after fork.
void set_session_niceness(int niceness);

}  // namespace dlvr
