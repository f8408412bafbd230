#include "core/runtime/switch_context.h"

namespace suvi {
namespace {

Incarnation DrawIncarnation(Random& random) { return 1 + random.DrawBelow(UINT32_MAX); }

// Recovered packets may exceed the buffers, and a link queue may keep a packet after its outcome.
size_t GetMaxSlotCount(const SwitchContext& context) {
  const SwitchLimits& limits = context.limits;
  return context.custody->recovered_contents().packet_slots.size() + limits.packet_pool_capacity +
         context.config.host_ports.size() * limits.GetMaxPortMemorySize() /
             PacketPool::GetSlotSize({.size_class = GetSizeClass(0)});
}

// A record that meets no queue leaves within this many batch intervals, also at its last ToR.
size_t GetArenaSize(const SwitchConfig& config) {
  constexpr int kRetainedIntervalCount = 4;
  // Off: on 4 cores it gains at most 1% of the CPU time, for up to 400 KB in each switch. Turn it
  // on where memory bandwidth is the limit; see journal/transit-path.md.
  constexpr bool kIsEnabled = false;
  if (!kIsEnabled || config.is_driver_ideal) return 0;
  double size = 0;
  for (const PortConfig& port : config.ports) {
    size += port.rate.GetBytesIn(kRetainedIntervalCount * config.batch_interval());
  }
  return static_cast<size_t>(size);
}

}  // namespace

SwitchContext::SwitchContext(SwitchConfig switch_config, SwitchCounters& switch_counters,
                             uint64_t seed, CustodyMemory* custody_memory,
                             TimePoint process_start_time)
    : config(std::move(switch_config)),
      limits(config),
      counters(switch_counters),
      random(seed),
      own_custody_memory(config.is_tor() && custody_memory == nullptr
                             ? std::make_unique<AnonymousCustodyMemory>(GetMaxCustodySize(config))
                             : nullptr),
      custody(config.is_tor() ? std::make_unique<Custody>(
                                    config, counters,
                                    own_custody_memory ? *own_custody_memory : *custody_memory,
                                    DrawIncarnation(random), process_start_time)
                              : nullptr),
      pool(limits.packet_pool_capacity, limits.max_record_size + kMaxAddedSize + sizeof(SwitchId),
           custody ? &custody->slots() : nullptr, custody ? GetMaxSlotCount(*this) : 0,
           GetArenaSize(config)),
      incarnation(custody ? custody->header().identity.incarnation : DrawIncarnation(random)),
      start_time(process_start_time) {}

}  // namespace suvi
