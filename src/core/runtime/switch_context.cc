#include "core/runtime/switch_context.h"

namespace suvi {
namespace {

Incarnation DrawIncarnation(Random& random) { return 1 + random.DrawBelow(UINT32_MAX); }

// Recovered packets may exceed the buffers, and a link queue may keep a packet after its outcome.
size_t GetMaxSlotCount(const SwitchContext& context) {
  const SwitchLimits& limits = context.limits;
  return context.custody->recovered_contents().packet_slots.size() + limits.packet_pool_capacity +
         limits.GetMaxMemorySize(context.config.host_ports.size()) /
             PacketPool::GetSlotSize({.size_class = GetSizeClass(0)});
}

ArenaLimits GetArenaLimits(const SwitchConfig& config) {
  // At its last ToR, a record can wait this many batch intervals for its ready time, its
  // predecessors and its host. Only the chunks in use occupy RAM.
  constexpr int kRetainedIntervalCount = 10;
  // Copying a smaller record costs less than a piece of its own in a gathered write.
  constexpr size_t kMinColdRecordSize = 512;
  // Within the cache, retaining single packets gains 2% of the CPU time, and pins a fifth more
  // memory at their last ToR; see journal/transit-path.md. The copy of a run would need malloc.
  constexpr size_t kMinWarmRecordSize = 2048;
  if (config.is_driver_ideal) return {};
  double size = 0;
  for (const PortConfig& port : config.ports) {
    size += port.rate.GetBytesIn(kRetainedIntervalCount * config.batch_interval());
  }
  return {static_cast<size_t>(size),
          config.batch_interval() > kColdCacheGap ? kMinColdRecordSize : kMinWarmRecordSize};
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
           GetArenaLimits(config)),
      incarnation(custody ? custody->header().identity.incarnation : DrawIncarnation(random)),
      start_time(process_start_time) {}

}  // namespace suvi
