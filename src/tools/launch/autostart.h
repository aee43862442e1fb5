// Has an ordinary user's holder started again after a crash or a reboot, by that user's systemd or by cron.
#pragma once

#include <filesystem>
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
  // systemd also stops it.
  void withdraw() const;

 private:
  std::string unit_name() const { return "dlvr-" + name_ + ".service"; }
  std::filesystem::path unit_file() const;
  void add_unit() const;
  void remove_unit() const;
  // Puts these in place of the holder's own lines, and keeps all others.
  void set_cron_lines(const std::string& lines) const;

  std::string name_;
  std::filesystem::path program_, config_file_, log_;
};

}  // namespace dlvr
