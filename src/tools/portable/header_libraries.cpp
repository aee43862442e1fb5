// The compiled halves of fmt, spdlog and toml++. Their headers define them inline, and this file is compiled with
// -fkeep-inline-functions, so that the other objects find them here.
#define FMT_HEADER_ONLY
#define SPDLOG_FMT_EXTERNAL

#include <spdlog/sinks/base_sink.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <toml++/toml.h>

template class spdlog::sinks::base_sink<std::mutex>;
template class spdlog::sinks::stderr_sink<spdlog::details::console_mutex>;
template std::locale fmt::detail::locale_ref::get<std::locale>() const;
