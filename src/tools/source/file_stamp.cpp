#include "tools/source/file_stamp.h"

#include <sys/stat.h>

#include "tools/source/raw.h"

namespace dlvr {

FileStamp::State FileStamp::state_now() const {
  struct stat status{};
  if (::stat(path_.c_str(), &status) != 0) return {};
  return {static_cast<int64_t>(status.st_ino), status.st_size, status.st_mtim.tv_sec, status.st_mtim.tv_nsec};
}

void FileStamp::require_unchanged() const {
  if (state_now() == state_) return;
  throw bad_file(path_, "it has changed since the upload began. Load a copy that stays as it is.");
}

}  // namespace dlvr
