#include "queue/job.h"

namespace dlvr {

std::vector<std::shared_ptr<const Brick>> gather_bricks(const Job& job, Shelf& shelf,
                                                        const std::function<Loaded(const BrickKey&)>& read) {
  auto large = job.large_bricks.begin();  // They are in the order of the walk.
  const auto get = [&](const BrickKey& key) {
    if (large != job.large_bricks.end() && (*large)->key == key) return *(*large++)->loaded;
    if (std::optional<Loaded> kept = shelf.use(key)) return std::move(*kept);
    Loaded loaded = read(key);
    shelf.offer(key, loaded);
    return loaded;
  };
  std::vector<std::shared_ptr<const Brick>> bricks(job.task.levels->size());
  std::array<std::shared_ptr<const Brick>, kLevels> latest;
  for_each_brick(*job.subject, job.task, [&](size_t offset, const BrickKey& key, bool is_new) {
    if (is_new) latest[key.level] = get(key).brick;
    bricks[offset] = latest[key.level];
  });
  return bricks;
}

}  // namespace dlvr
