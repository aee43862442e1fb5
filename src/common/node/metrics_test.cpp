#include "common/node/metrics.h"

#include <gtest/gtest.h>

namespace dlvr {
namespace {

TEST(Metrics, WritesPrometheusText) {
  Metrics metrics;
  metrics.counter("a_total", "A.", R"(kind="x")").add();
  metrics.counter("a_total", "A.", R"(kind="x")").add(2);
  metrics.gauge("b", "B.", [] { return 0.5; });
  for (const double value : {1, 2, 9}) metrics.histogram("c", "C.", {1, 5}).observe(value);
  EXPECT_EQ(metrics.text(), R"(# HELP a_total A.
# TYPE a_total counter
a_total{kind="x"} 3
# HELP b B.
# TYPE b gauge
b 0.5
# HELP c C.
# TYPE c histogram
c_bucket{le="1"} 1
c_bucket{le="5"} 2
c_bucket{le="+Inf"} 3
c_sum 12
c_count 3
)");
}

}  // namespace
}  // namespace dlvr
