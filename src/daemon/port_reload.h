#pragma once

#include <exception>
#include <functional>
#include <future>
#include <memory>

#include "core/config/switch_config.h"
#include "daemon/io/host_port_io.h"
#include "daemon/io/tap_device.h"

namespace suvi {

// Replaces a host port as its TAP record now says. Opening and closing a device wait for the
// kernel's RTNL lock, which other programs can hold for seconds, so both run on threads. The old
// port works until the new device is open, and stays if that fails.
class PortReload {
 public:
  // Puts a port that is constructed from the state into service, and returns the old one.
  using Replacer = std::function<std::unique_ptr<HostPortIo>(HostIoState)>;

  // `config` must outlive the object.
  PortReload(const SwitchConfig& config, HostPortIndex port, Replacer replace_port)
      : config_(config), port_(port), replace_port_(std::move(replace_port)) {}

  // Call it in each batch until is_finished.
  void Advance();
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  [[nodiscard]] bool IsClosing() const { return old_port_ && old_port_->IsClosing(); }
  void RethrowError() const {
    if (error_) std::rethrow_exception(error_);
  }

 private:
  void ReplaceIfReady();

  const SwitchConfig& config_;
  HostPortIndex port_;
  Replacer replace_port_;
  // The record whose device `new_state_` opens.
  TapRecord record_;
  std::future<HostIoState> new_state_;
  std::unique_ptr<HostPortIo> old_port_;
  bool is_finished_ = false;
  std::exception_ptr error_;
};

}  // namespace suvi
