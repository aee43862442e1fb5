// Has an ordinary user's holder started again after a crash or a reboot, by that user's systemd or by cron.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

namespace dlvr {

class Autostart {
 public:
  enum class By { systemd, cron, nobody };

  // The paths are absolute. Throws a Fault if one has a character that a unit or a crontab would not take as it is.
  Autostart(std::string name, std::filesystem::path program, std::filesystem::path config_file,
            std::filesystem::path log);

  // systemd also starts the holder at once.
  By arrange() const;
  // systemd also stops it. Throws a Fault if either of them may start it again all the same.
  void withdraw() const;

 private:
  // Holders of two clusters can have one name, so a unit or a line is this one's only if it names its folder.
  std::optional<std::filesystem::path> own_unit() const;
  std::string cron_arguments() const;
  void add_unit() const;
  // Says whose systemd or cron starts the holder, and on which machine. Nobody else can tell it not to.
  std::filesystem::path mark() const;
  // Puts these in place of the holder's own lines, and keeps all others.
  void set_cron_lines(const std::string& lines) const;

  std::string name_;
  std::filesystem::path program_, config_file_, log_;
};

}  // namespace dlvr
