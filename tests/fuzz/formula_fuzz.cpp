// Any text gives a Fault, or a formula that a holder takes and works out.
#include "common/base/fault.h"
#include "holder/reducing/evaluator.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace dlvr;
  const Json text = std::string(reinterpret_cast<const char*>(data), size);
  FormulaInputs inputs;
  wire::Formula formula;
  try {
    formula = parse_formula(JsonField(text), inputs);
  } catch (const Fault&) {
    return 0;
  }
  validate(formula, static_cast<int>(inputs.names.size()));
  const std::array<float, 6> given{0, -2.5, 3e38F, 1e-44F, NAN, HUGE_VALF};
  std::array<float, 6> values{};
  evaluate(formula, {{3, 2, 1}, 16}, {0, {{}, {3, 2, 1}}}, std::vector(inputs.names.size(), given.data()),
           values.data());
  return 0;
}
