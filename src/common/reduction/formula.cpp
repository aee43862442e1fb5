#include "common/reduction/formula.h"

#include <fmt/format.h>

#include <charconv>
#include <numbers>
#include <ranges>

#include "common/base/fault.h"
#include "common/protocol/convert.h"

namespace dlvr {
namespace {

using Formula = wire::Formula;
using Spelling = std::pair<std::string_view, Formula::Operation>;

// From those that bind least. One that begins with another comes before it.
const std::array<std::vector<Spelling>, 3> kOperators{{
    {{"<=", Formula::AT_MOST},
     {">=", Formula::AT_LEAST},
     {"<", Formula::LESS},
     {">", Formula::GREATER},
     {"==", Formula::EQUAL},
     {"!=", Formula::UNEQUAL}},
    {{"+", Formula::ADD}, {"-", Formula::SUBTRACT}},
    {{"*", Formula::MULTIPLY}, {"/", Formula::DIVIDE}},
}};

constexpr auto kFunctions = std::to_array<Spelling>({{"abs", Formula::ABS},
                                                     {"sqrt", Formula::SQRT},
                                                     {"exp", Formula::EXP},
                                                     {"log", Formula::LOG},
                                                     {"log10", Formula::LOG10},
                                                     {"minimum", Formula::MINIMUM},
                                                     {"maximum", Formula::MAXIMUM},
                                                     {"where", Formula::WHERE}});

constexpr int kMaxWholePower = 64;

bool is_letter(char c) { return std::isalpha(static_cast<unsigned char>(c)) != 0; }
bool is_in_number(char c) { return std::isdigit(static_cast<unsigned char>(c)) != 0 || c == '.'; }
bool is_in_name(char c) { return is_letter(c) || is_in_number(c) || c == '_'; }

// Without the request's key, which is "dataset" also where it holds an expression.
[[noreturn]] void refuse_input(const std::string& message) {
  throw Fault(FaultKind::bad_input, "bad_request", message);
}

class Parser {
 public:
  Parser(const JsonField& field, FormulaInputs& inputs) : field_(field), rest_(field.text()), inputs_(inputs) {}

  Formula parse() && {
    if (rest_.size() > kMaxExpressionBytes)
      refuse_input(fmt::format("an expression may have up to {} bytes", kMaxExpressionBytes));
    if (is_valid_name(rest_) && !inputs_.no_datasets.contains(field_.text())) return bare_formula(input_named(rest_));
    read_operators(0);
    if (!rest_.empty()) refuse(rest_[0] == '^' ? "a power is written **" : "expected an operator");
    return std::move(formula_);
  }

 private:
  [[noreturn]] void refuse(const std::string& problem) const {
    refuse_input(fmt::format(R"(in the expression "{}", at character {}: {})", field_.text(),
                             field_.text().size() - rest_.size() + 1, problem));
  }

  std::string_view take_while(bool (*belongs)(char)) {
    const std::string_view taken(rest_.begin(), std::ranges::find_if_not(rest_, belongs));
    rest_.remove_prefix(taken.size());
    return taken;
  }

  bool take(std::string_view token) {
    take_while([](char c) { return std::isspace(static_cast<unsigned char>(c)) != 0; });
    if (!rest_.starts_with(token)) return false;
    rest_.remove_prefix(token.size());
    return true;
  }

  void expect(std::string_view token) {
    if (!take(token)) refuse(fmt::format("expected {}", token));
  }

  void add(Formula::Operation operation, int index = 0, double number = 0) {
    if (formula_.steps_size() == kMaxFormulaSteps)
      refuse(fmt::format("there may be {} names, numbers and operations", kMaxFormulaSteps));
    stacked_ += 1 - operands_of(operation);
    Formula::Step& step = *formula_.add_steps();
    step.set_operation(operation);
    step.set_index(index);
    step.set_number(number);
  }

  int input_named(std::string_view name) {
    std::vector<std::string>& names = inputs_.names;
    const auto input = static_cast<int>(std::ranges::find(names, name) - names.begin());
    if (input == kMaxInputs)
      refuse_input(fmt::format(R"("{}" is one dataset too many: a call may read {})", name, kMaxInputs));
    if (input == std::ssize(names)) names.emplace_back(name);
    return input;
  }

  Formula::Step* number_on_top() {
    Formula::Step& last = *formula_.mutable_steps()->rbegin();
    return last.operation() == Formula::NUMBER ? &last : nullptr;
  }

  void read_operators(size_t rank) {
    if (rank == kOperators.size()) return read_factor();
    read_operators(rank + 1);
    for (bool is_first = true;; is_first = false) {
      const auto found = std::ranges::find_if(kOperators[rank], [&](const Spelling& one) { return take(one.first); });
      if (found == kOperators[rank].end()) return;
      if (rank == 0 && !is_first) refuse("comparisons cannot be chained: multiply them, each in brackets");
      read_operators(rank + 1);
      if (found->second == Formula::DIVIDE) {
        add_division();
      } else {
        add(found->second);
      }
    }
  }

  // Dividing is slow. Both ways round it give the same bits.
  void add_division() {
    Formula::Step* const divisor = number_on_top();
    if (!divisor) return add(Formula::DIVIDE);
    Formula::Step& dividend = *formula_.mutable_steps(formula_.steps_size() - 2);
    if (dividend.operation() == Formula::NUMBER) {
      dividend.set_number(dividend.number() / divisor->number());
      return drop_number();
    }
    int twos = 0;
    if (std::frexp(divisor->number(), &twos) != 0.5 || !std::isnormal(divisor->number())) return add(Formula::DIVIDE);
    divisor->set_number(1 / divisor->number());
    add(Formula::MULTIPLY);
  }

  void drop_number() {
    formula_.mutable_steps()->RemoveLast();
    --stacked_;
  }

  // As in Python, -a**-b**c is -(a**(-(b**c))).
  void read_factor() {
    if (++depth_ > kMaxFormulaDepth || stacked_ == kMaxFormulaDepth)
      refuse(fmt::format("it may be nested {} deep", kMaxFormulaDepth));
    if (take("-")) {
      read_factor();
      if (Formula::Step* number = number_on_top()) {
        number->set_number(-number->number());
      } else {
        add(Formula::NEGATE);
      }
    } else {
      take("+");
      read_operand();
      if (take("**")) read_power();
    }
    --depth_;
  }

  void read_power() {
    read_factor();
    const double power = number_on_top() ? number_on_top()->number() : HUGE_VAL;
    Formula::Step& base = *formula_.mutable_steps(formula_.steps_size() - 2);
    if (number_on_top() && base.operation() == Formula::NUMBER) {
      // Rounded only once, so that 10**-24 is 1e-24.
      base.set_number(static_cast<double>(std::pow(static_cast<long double>(base.number()), power)));
      return drop_number();
    }
    if (std::abs(power) > kMaxWholePower || power != std::floor(power)) return add(Formula::POWER);
    drop_number();
    add(Formula::WHOLE_POWER, static_cast<int>(power));
  }

  void read_operand() {
    if (take("(")) {
      read_operators(0);
      expect(")");
    } else if (take("`")) {
      const std::string_view name = take_while([](char c) { return c != '`'; });
      if (!is_valid_name(name)) refuse("no dataset can have that name");
      expect("`");
      add(Formula::INPUT, input_named(name));
    } else if (!rest_.empty() && is_in_number(rest_[0])) {
      double number = 0;
      const auto [end, error] = std::from_chars(rest_.data(), rest_.data() + rest_.size(), number);
      if (error != std::errc()) refuse("expected a finite number");
      rest_.remove_prefix(end - rest_.data());
      add(Formula::NUMBER, 0, number);
    } else if (!rest_.empty() && is_letter(rest_[0])) {
      read_word();
    } else {
      refuse("expected a dataset, a number or a bracket");
    }
  }

  void read_word() {
    const std::string longest(rest_.begin(),
                              std::ranges::find_if_not(rest_, [](char c) { return is_in_name(c) || c == '-'; }));
    const std::string_view word = take_while(is_in_name);
    if (word != longest) inputs_.hyphenated.push_back(longest);
    if (is_built_in(word)) return read_built_in(word);
    if (take("(")) return read_call(word);
    if (!is_valid_name(word)) refuse("no dataset can have that name");
    add(Formula::INPUT, input_named(word));
  }

  void read_built_in(std::string_view word) {
    if (take("(")) {
      expect(")");
    } else {
      inputs_.built_in.emplace(word);
    }
    word == "pi" ? add(Formula::NUMBER, 0, std::numbers::pi) : add(Formula::PLACE, word[0] - 'x');
  }

  void read_call(std::string_view name) {
    const auto* const function = std::ranges::find(kFunctions, name, &Spelling::first);
    if (function == kFunctions.end())
      refuse(fmt::format("{} is none of the functions {}", name, fmt::join(std::views::keys(kFunctions), ", ")));
    for (int left = operands_of(function->second); left > 0; --left) {
      read_operators(0);
      expect(left > 1 ? "," : ")");
    }
    add(function->second);
  }

  const JsonField& field_;
  std::string_view rest_;
  FormulaInputs& inputs_;
  Formula formula_;
  int depth_ = 0, stacked_ = 0;
};

}  // namespace

bool is_built_in(std::string_view word) { return word == "x" || word == "y" || word == "z" || word == "pi"; }

wire::Formula parse_formula(const JsonField& expression, FormulaInputs& inputs) {
  return Parser(expression, inputs).parse();
}

void validate(const wire::Formula& formula, int inputs) {
  require_wire(formula.steps_size() <= kMaxFormulaSteps && inputs <= kMaxInputs, "formula");
  int stacked = 0;
  for (const Formula::Step& step : formula.steps()) {
    const Formula::Operation operation = step.operation();
    require_wire(Formula::Operation_IsValid(operation) && stacked >= operands_of(operation), "formula");
    stacked += 1 - operands_of(operation);
    const int least = operation == Formula::WHOLE_POWER ? -kMaxWholePower : 0;
    const int most = operation == Formula::INPUT ? inputs - 1 : operation == Formula::PLACE ? 2 : kMaxWholePower;
    require_wire(stacked <= kMaxFormulaDepth && step.index() >= least && step.index() <= most, "formula");
  }
  require_wire(stacked == 1, "formula");
}

wire::Formula bare_formula(int input) {
  Formula formula;
  formula.add_steps()->set_index(input);
  return formula;
}

std::optional<int> bare_input(const wire::Formula& formula) {
  if (formula.steps_size() > 1 || formula.steps(0).operation() != Formula::INPUT) return std::nullopt;
  return formula.steps(0).index();
}

}  // namespace dlvr
