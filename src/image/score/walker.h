#pragma once

#include <map>
#include <span>

#include "image/score/looks.h"
#include "image/score/projection.h"

namespace dlvr {

// A block that is listed in parts.
struct PartedBlock {
  TreeBox block;
  int32_t first_sums = 0;  // Its parts' places in Survey::sums run from here, by their numbers.
};

// By their places in Looks::shown.
using PartedBlocks = std::map<Looks::Node, PartedBlock>;

// A ray's way through one block or part.
struct Passage {
  Looks::Node look;
  float start, length;                // In the block's edges, along its course.
  int32_t sums = look;                // Into Survey::sums.
  int32_t course = 0;                 // Into Trail::courses.
  float weight = 0, seen_weight = 0;  // For the survey to fill in.
};

// A ray, in patches from a corner of a block. Floats could not follow one course down a deep tree.
struct Course {
  Float4 entry{}, direction{};
};

// The blocks on a ray that show, front to back.
struct Trail {
  std::span<Passage> passages;
  std::span<const Course> courses;
};

// Follows rays through the blocks of tier 0, and down into those that are split or listed in parts. Its arguments must
// outlive it.
class Walker {
 public:
  // `projection` is of tier 0.
  Walker(const BlockTree& tree, const Projection& projection, const Looks& looks, const PartedBlocks& parted);

  // The result is valid until the next call.
  Trail walk(const Ray& ray);

 private:
  // The ray that is being followed, in blocks of tier 0. It stays at 0 along an axis that is never divided.
  struct GridRay {
    Vec3 start, direction, slowness;
  };

  std::span<Passage> merge_axes(BlockId block, const Index3& strides, int count, float end);
  void descend_from(const TreeBox& root, Looks::Node node, const std::array<RaySpan, 2>& kept);
  void descend(const TreeBox& block, Looks::Node node, double from, double to);
  // Calls visit(number, from, to) for the octants that the ray passes between those times.
  template <class Visit>
  void for_each_octant(const TreeBox& block, double from, double to, Visit visit) const;

  const Geometry geometry_;
  const IndexBox grid_ = geometry_.grid();
  const Projection& projection_;
  const Looks& looks_;
  const PartedBlocks& parted_;
  std::array<std::vector<double>, 3> faces_;  // Of Projection::blocks().
  std::vector<double> edges_per_length_;      // By tier.
  std::vector<Passage> of_roots_, passages_;
  std::vector<Course> courses_;
  GridRay ray_;
  std::array<std::vector<float>, 3> times_;  // Of the faces that the ray crosses, from its entry, and then infinity.
};

}  // namespace dlvr
