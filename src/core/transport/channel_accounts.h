#pragma once

#include <memory>

#include "core/transport/admission_ledger.h"

namespace suvi {

// One channel's accounts, by source port. Most channels serve one port, so the array exists only
// once two have had packets at the same time.
class ChannelAccounts {
 public:
  using Account = AdmissionLedger::Account;

  explicit ChannelAccounts(size_t port_count) : port_count_(port_count) {}

  // Invalidates the references to other ports' accounts.
  Account& operator[](HostPortIndex port) {
    if (array_ == nullptr && port != only_port_) [[unlikely]] {
      AddPort(port);
    }
    return array_ == nullptr ? only_account_ : array_[port];
  }
  [[nodiscard]] Account GetCopy(HostPortIndex port) const {
    if (array_ != nullptr) return array_[port];
    return port == only_port_ ? only_account_ : Account{};
  }

  // Calls `visit(port, account)` by ascending port. It may skip accounts without packets.
  template <typename Visitor>
  void ForEach(Visitor visit) {
    if (array_ == nullptr) return visit(only_port_, only_account_);
    for (size_t port = 0; port < port_count_; ++port) visit(port, array_[port]);
  }
  template <typename Predicate>
  [[nodiscard]] bool HasAny(Predicate predicate) const {
    return array_ == nullptr ? predicate(only_account_)
                             : std::any_of(array_.get(), array_.get() + port_count_, predicate);
  }
  // Of the ports that have packets. A channel with one account counts its latest port.
  template <typename Predicate>
  [[nodiscard]] bool HasAnyPort(Predicate predicate) const {
    if (array_ == nullptr) return predicate(only_port_);
    for (size_t port = 0; port < port_count_; ++port) {
      if (array_[port].size > 0 && predicate(port)) return true;
    }
    return false;
  }

 private:
  void AddPort(HostPortIndex port) {
    if (only_account_.size == 0) {
      only_port_ = port;
      return;
    }
    array_ = std::make_unique<Account[]>(port_count_);
    array_[only_port_] = only_account_;
  }

  std::unique_ptr<Account[]> array_;
  Account only_account_{};
  uint16_t port_count_;
  HostPortIndex only_port_ = 0;
};

}  // namespace suvi
