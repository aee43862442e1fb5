#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

namespace dlvr {

// Safe on any thread.
class Counter {
 public:
  void add(double amount = 1) { value_.fetch_add(amount, std::memory_order_relaxed); }
  double value() const { return value_.load(std::memory_order_relaxed); }

 private:
  std::atomic<double> value_ = 0;
};

// Safe on any thread.
class Histogram {
 public:
  explicit Histogram(std::vector<double> bounds) : bounds_(std::move(bounds)), counts_(bounds_.size() + 1) {}
  void observe(double value);

 private:
  friend class Metrics;
  std::vector<double> bounds_;
  std::vector<Counter> counts_;
  Counter sum_;
};

// A node's Prometheus metrics. Names follow Prometheus's rules ("dlvr_frames_total"), and `labels` is the text between
// the braces (R"(outcome="refused")"). Asking again for a name and labels gives the same object.
class Metrics {
 public:
  Counter& counter(const std::string& name, const std::string& help, const std::string& labels = "");
  Histogram& histogram(const std::string& name, const std::string& help, const std::vector<double>& bounds);
  // `read` is called on the loop, at each scrape.
  void gauge(const std::string& name, const std::string& help, std::function<double()> read,
             const std::string& labels = "");

  // In Prometheus's text format.
  std::string text() const;

 private:
  struct Family {
    std::string help;
    std::map<std::string, Counter> counters;
    std::map<std::string, std::function<double()>> gauges;
    std::unique_ptr<Histogram> histogram;
  };

  Family& family(const std::string& name, const std::string& help);

  std::map<std::string, Family> families_;
};

}  // namespace dlvr
