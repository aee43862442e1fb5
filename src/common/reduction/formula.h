// Arithmetic on datasets' voxels. An expression is parsed into a short list of fixed operations, with no jumps and no
// calls. docs/fields.md has the grammar and the limits.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "common/protocol/dataset.h"
#include "common/protocol/formula.pb.h"
#include "common/protocol/json.h"

namespace dlvr {

constexpr int kMaxFormulaSteps = 256, kMaxFormulaDepth = 32;

// The datasets that some formulas read, by the number of their input.
struct FormulaInputs {
  std::vector<std::string> names;
  // Such as "run-2". Each was read as a difference, which is a mistake if a dataset has that name.
  std::vector<std::string> hyphenated;
  // Likewise, those of x, y, z and pi that were not read as datasets, though nothing said so.
  std::set<std::string> built_in;
  // Of those four, the ones that are known to be no dataset even where they stand alone.
  std::set<std::string> no_datasets;
};

// Whether it is x, y, z or pi.
bool is_built_in(std::string_view word);

// A text that is a valid name is that dataset. Throws a bad_input Fault that names the key and the place.
wire::Formula parse_formula(const JsonField& expression, FormulaInputs& inputs);

// Throws the Fault for a malformed message.
void validate(const wire::Formula& formula, int inputs);

constexpr int operands_of(wire::Formula::Operation operation) {
  return int{operation >= wire::Formula::NEGATE} + int{operation >= wire::Formula::ADD} +
         int{operation >= wire::Formula::WHERE};
}

wire::Formula bare_formula(int input);
// The input, if the formula does nothing to it.
std::optional<int> bare_input(const wire::Formula& formula);

}  // namespace dlvr
