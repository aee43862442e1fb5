#pragma once

#include <optional>
#include <string>
#include <vector>

namespace dlvr {

// How a loader made a dataset's values from those of its files: `stored * scale + offset`.
struct Conversion {
  std::string field, units;  // As the files name them, the field with its groups. Each may be empty.
  double scale = 1, offset = 0;
  // How the user turned the array, beyond what its file says.
  std::string flipped;          // Some of "xyz", in that order.
  bool transposed = false;      // Its axes are taken in another order.
  bool turned_by_file = false;  // Its axes' names or coordinates turned it, or openPMD's factor scaled it.
  // The stored values that the user says mean no data. Nothing if they are not to be compared.
  std::optional<std::vector<double>> fills;
  std::string axes;              // Their order, if it is transposed. Releases up to 0.4.0 did not record it.
  bool field_is_stated = false;  // The user says that the array is of the dataset's field. This is not recorded.
  bool operator==(const Conversion&) const = default;
};

// Whether two arrays' names are of one field. Numbers in them may count timesteps, or components and species.
enum class FieldMatch {
  same,     // Or one is empty.
  counted,  // rho_0001 and rho_0002, rho_9 and rho_10, or step1 and step2.
  unclear,  // rho_1 and rho_2, which are like B_1 and B_2.
  other,    // rho and p, B1 and B2, or Ni56 and Ni58.
};
FieldMatch field_match_of(const std::string& a, const std::string& b);

}  // namespace dlvr
