#include "daemon/port_reload.h"

#include "daemon/io/tap_host_port.h"

namespace suvi {
namespace {

bool IsSameDevice(const TapRecord& first, const TapRecord& second) {
  return first.device_name == second.device_name && first.namespace_id == second.namespace_id &&
         first.device_index == second.device_index;
}

}  // namespace

void PortReload::Advance() try {
  if (!old_port_) ReplaceIfReady();
  if (!old_port_ || !old_port_->PollClose()) return;
  old_port_.reset();
  is_finished_ = true;
} catch (const std::exception&) {
  error_ = std::current_exception();
  is_finished_ = true;
}

void PortReload::ReplaceIfReady() {
  if (new_state_.valid() && new_state_.wait_for(Duration::zero()) == std::future_status::timeout) {
    return;
  }
  // A command changes the record back after its timeout.
  const std::optional<TapRecord> record =
      ReadTapRecord(".", config_.addresses.GetHostIndex({config_.id, port_}));
  if (!record || (!record->namespace_name.empty() && !HasNamespace(*record))) {
    new_state_ = {};
    old_port_ = replace_port_({});
  } else if (new_state_.valid() && IsSameDevice(*record, record_)) {
    old_port_ = replace_port_(new_state_.get());
  } else {
    record_ = *record;
    new_state_ = {};
    new_state_ = std::async(std::launch::async | std::launch::deferred,
                            [this] { return TapHostPort::OpenDevice(record_, config_, port_); });
  }
}

}  // namespace suvi
