#pragma once

#include <boost/asio/thread_pool.hpp>

namespace dlvr {

// The process's threads for cutting, coding and checking blocks that pass through the gateway. They are apart from
// those that frames wait for, and give way to them.
boost::asio::thread_pool& bulk_threads();

}  // namespace dlvr
