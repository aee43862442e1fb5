#include "common/node/metrics.h"

#include <fmt/format.h>

#include <algorithm>

namespace dlvr {
namespace {

std::string sample(const std::string& name, const std::string& labels, double value) {
  return labels.empty() ? fmt::format("{} {}\n", name, value) : fmt::format("{}{{{}}} {}\n", name, labels, value);
}

}  // namespace

void Histogram::observe(double value) {
  counts_[std::ranges::lower_bound(bounds_, value) - bounds_.begin()].add();
  sum_.add(value);
}

Metrics::Family& Metrics::family(const std::string& name, const std::string& help) {
  Family& family = families_[name];
  family.help = help;
  return family;
}

Counter& Metrics::counter(const std::string& name, const std::string& help, const std::string& labels) {
  return family(name, help).counters[labels];
}

Histogram& Metrics::histogram(const std::string& name, const std::string& help, const std::vector<double>& bounds) {
  auto& histogram = family(name, help).histogram;
  if (!histogram) histogram = std::make_unique<Histogram>(bounds);
  return *histogram;
}

void Metrics::gauge(const std::string& name, const std::string& help, std::function<double()> read,
                    const std::string& labels) {
  family(name, help).gauges[labels] = std::move(read);
}

std::string Metrics::text() const {
  std::string text;
  for (const auto& [name, family] : families_) {
    const char* type = family.histogram ? "histogram" : family.counters.empty() ? "gauge" : "counter";
    text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", name, family.help, type);
    for (const auto& [labels, counter] : family.counters) text += sample(name, labels, counter.value());
    for (const auto& [labels, read] : family.gauges) text += sample(name, labels, read());
    if (const Histogram* histogram = family.histogram.get()) {
      double count = 0;
      for (size_t i = 0; i < histogram->counts_.size(); ++i) {
        count += histogram->counts_[i].value();
        const std::string bound = i < histogram->bounds_.size() ? fmt::to_string(histogram->bounds_[i]) : "+Inf";
        text += sample(name + "_bucket", fmt::format(R"(le="{}")", bound), count);
      }
      text += sample(name + "_sum", "", histogram->sum_.value()) + sample(name + "_count", "", count);
    }
  }
  return text;
}

}  // namespace dlvr
