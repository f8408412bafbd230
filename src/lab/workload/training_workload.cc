// Steps of a large model's training. The pipeline's stages alternate one forward and one backward
// pass (1F1B; Narayanan et al., SC 2021), and each step ends with the gradients' all-reduce.
#include <fmt/format.h>

#include <deque>
#include <numeric>
#include <utility>

#include "base/errors.h"
#include "lab/workload/rank_schedule.h"
#include "lab/workload/skewed_hosts.h"
#include "management/topology/servers.h"

namespace suvi {
namespace {

constexpr uint32_t kDefaultStepCount = 10;
// A backward pass computes for this multiple of a forward one.
constexpr int kBackwardFactor = 2;

using Transfer = RankSchedule::Transfer;

// Returns the hosts by rank: the racks in a random order, and in each its servers rail by rail.
std::vector<HostIndex> DrawRankHosts(WorkloadBuilder& builder) {
  const Topology& topology = builder.topology;
  std::vector<uint32_t> rack_order(topology.addresses.rack_count());
  std::iota(rack_order.begin(), rack_order.end(), 0);
  builder.Shuffle(rack_order);
  const std::vector<uint32_t> servers = ListHostServers(topology);
  std::vector<HostIndex> hosts = ListHostsByServer(topology);
  std::ranges::stable_sort(hosts, {}, [&](HostIndex host) {
    const bool is_lone = servers[host] >= topology.servers.size();
    const HostIndex first_host = is_lone ? host : topology.servers[servers[host]].hosts.front();
    return std::pair(is_lone, rack_order[builder.GetRack(first_host)]);
  });
  return hosts;
}

// A rank is (stage * data_count + replica) * tensor_count + shard.
struct JobShape {
  explicit JobShape(const WorkloadBuilder& builder);

  [[nodiscard]] uint32_t GetStageSize() const { return tensor_count * data_count; }

  uint32_t tensor_count;
  uint32_t stage_count;
  uint32_t data_count;
  uint32_t expert_count;
  uint32_t microbatch_count;
  uint32_t layer_count;
};

JobShape::JobShape(const WorkloadBuilder& builder) {
  const TrainingOptions& options = builder.options.training;
  const std::vector<Server>& servers = builder.topology.servers;
  tensor_count = options.tensor_count.value_or(servers.empty() ? 1 : servers.front().hosts.size());
  stage_count = options.stage_count;
  expert_count = options.expert_count;
  microbatch_count = options.microbatch_count.value_or(stage_count);
  layer_count = options.layer_count;
  const uint64_t replica_size = uint64_t{tensor_count} * stage_count;
  data_count = options.data_count.value_or(
      std::max<size_t>(builder.host_count() / replica_size / expert_count, 1) * expert_count);
  if (replica_size * data_count > builder.host_count()) {
    throw InputError(fmt::format(
        "--tp {}, --pp {} and --dp {} need {} hosts, but the topology has {}", tensor_count,
        stage_count, data_count, replica_size * data_count, builder.host_count()));
  }
  if (data_count % expert_count != 0) {
    throw InputError(fmt::format("--ep {} does not divide --dp {}", expert_count, data_count));
  }
}

class TrainingJob {
 public:
  explicit TrainingJob(WorkloadBuilder& builder);

  void AddStep(uint32_t step);

 private:
  // What a stage has been sent, for each microbatch and each of its ranks.
  using Inbox = std::deque<std::vector<RankSchedule::Frontier>>;
  struct Stage {
    uint32_t forward_count = 0;
    uint32_t backward_count = 0;
    Inbox activations;
    Inbox gradients;
  };

  // Sets the sizes, the computing time and the builder's duration.
  void ChooseSizes(uint32_t step_count);
  // Returns false if the stage's next pass lacks its input, or it has none left.
  bool TryAddPass(uint32_t stage_index);
  void AddLayer(Rank first_rank, Duration computing_time);
  // Among `count` ranks from `first_rank` on, `stride` apart.
  void AddAllReduce(Rank first_rank, uint32_t count, uint32_t stride, double size_bytes);
  // Sends the tokens to their experts or, with `is_return`, back.
  void AddAllToAll(Rank first_rank, bool is_return);

  WorkloadBuilder& builder_;
  JobShape shape_;
  RankSchedule schedule_;
  // The share of the tokens that each expert of a group gets.
  std::vector<double> expert_shares_;
  std::vector<Stage> stages_;
  double activation_bytes_ = 0;
  double gradient_bytes_ = 0;
  Duration forward_time_{};
};

std::vector<HostIndex> SelectHosts(WorkloadBuilder& builder, const JobShape& shape) {
  builder.client_hosts = DrawRankHosts(builder);
  builder.client_hosts.resize(size_t{shape.GetStageSize()} * shape.stage_count);
  return builder.client_hosts;
}

TrainingJob::TrainingJob(WorkloadBuilder& builder)
    : builder_(builder),
      shape_(builder),
      schedule_(builder, SelectHosts(builder, shape_)),
      expert_shares_(DrawZipfWeights(builder, shape_.expert_count)) {
  const double total = std::accumulate(expert_shares_.begin(), expert_shares_.end(), 0.0);
  for (double& share : expert_shares_) share /= total;
  ChooseSizes(builder.options.step_count.value_or(kDefaultStepCount));
}

void TrainingJob::ChooseSizes(uint32_t step_count) {
  const TrainingOptions& options = builder_.options.training;
  const double tensor_count = shape_.tensor_count;
  const double expert_count = shape_.expert_count;
  const double data_count = shape_.data_count;
  const double microbatch_count = shape_.microbatch_count;
  const double ring_flows =
      schedule_.IsInOneServer(0, shape_.tensor_count - 1) ? 0 : 2 * (tensor_count - 1);
  const double pipeline_flows = shape_.stage_count > 1 ? 1 : 0;
  const double pass_flows =
      shape_.layer_count * (ring_flows + 2 * (expert_count - 1)) + pipeline_flows;
  WorkloadBuilder::CheckFlowCount(static_cast<double>(builder_.client_hosts.size()) * step_count *
                                  (2 * microbatch_count * pass_flows + 2 * (data_count - 1)));

  // On the busiest host link, in activations.
  const double pass_size =
      (shape_.layer_count *
           (ring_flows + 2 * (expert_count - 1) * std::ranges::max(expert_shares_)) +
       pipeline_flows) /
      tensor_count;
  const double slot_count = microbatch_count + shape_.stage_count - 1;
  const double bytes_per_second = builder_.GetPayloadRate(builder_.client_hosts.front());
  const auto set_sizes_and_estimate_seconds = [&](double activation_bytes) {
    activation_bytes_ = activation_bytes;
    gradient_bytes_ = options.gradient_bytes.value_or(2 * microbatch_count * activation_bytes);
    forward_time_ = options.forward_time.value_or(
        FromSeconds(activation_bytes / bytes_per_second / (1 + kBackwardFactor)));
    const double step_bytes = slot_count * 2 * pass_size * activation_bytes +
                              2 * (data_count - 1) / data_count * gradient_bytes_;
    return step_count * (step_bytes / bytes_per_second +
                         slot_count * (1 + kBackwardFactor) * ToSeconds(forward_time_));
  };
  if (builder_.options.size_bytes) {
    builder_.duration = FromSeconds(
        set_sizes_and_estimate_seconds(static_cast<double>(*builder_.options.size_bytes)));
    return;
  }
  // The estimate is linear in the size.
  const double fixed_seconds = set_sizes_and_estimate_seconds(0);
  const double unit_seconds = set_sizes_and_estimate_seconds(bytes_per_second) - fixed_seconds;
  const double free_seconds = ToSeconds(builder_.GetDuration()) - fixed_seconds;
  if (free_seconds <= 0) {
    throw InputError(fmt::format(
        "--compute and --gradient-size take {:.3g} s in {} steps, which exceeds --duration; raise "
        "that, or give --size",
        fixed_seconds, step_count));
  }
  set_sizes_and_estimate_seconds(unit_seconds > 0 ? bytes_per_second * free_seconds / unit_seconds
                                                  : 0);
}

void TrainingJob::AddStep(uint32_t step) {
  schedule_.BeginJob(fmt::format("step-{}", step));
  stages_.assign(shape_.stage_count, {});
  for (bool has_progress = true; std::exchange(has_progress, false);) {
    for (uint32_t stage = 0; stage < shape_.stage_count; ++stage) has_progress |= TryAddPass(stage);
  }
  for (uint32_t stage = 0; stage < shape_.stage_count; ++stage) {
    for (uint32_t shard = 0; shard < shape_.tensor_count; ++shard) {
      AddAllReduce(stage * shape_.GetStageSize() + shard, shape_.data_count, shape_.tensor_count,
                   gradient_bytes_);
    }
  }
}

bool TrainingJob::TryAddPass(uint32_t stage_index) {
  Stage& stage = stages_[stage_index];
  if (stage.backward_count == shape_.microbatch_count) return false;
  const bool is_forward =
      stage.forward_count < shape_.microbatch_count &&
      stage.forward_count - stage.backward_count < shape_.stage_count - stage_index;
  const bool is_first = stage_index == 0;
  const bool is_last = stage_index + 1 == shape_.stage_count;
  const auto inbox = is_forward ? &Stage::activations : &Stage::gradients;
  const uint32_t stage_size = shape_.GetStageSize();
  const Rank first_rank = stage_index * stage_size;
  if (!(is_forward ? is_first : is_last)) {
    if ((stage.*inbox).empty()) return false;
    for (uint32_t index = 0; index < stage_size; ++index) {
      schedule_.AddReceive(first_rank + index, (stage.*inbox).front()[index]);
    }
    (stage.*inbox).pop_front();
  }
  for (uint32_t layer = 0; layer < shape_.layer_count; ++layer) {
    AddLayer(first_rank, forward_time_ * (is_forward ? 1 : kBackwardFactor) / shape_.layer_count);
  }
  ++(is_forward ? stage.forward_count : stage.backward_count);
  if (is_forward ? is_last : is_first) return true;

  const uint32_t next_stage = is_forward ? stage_index + 1 : stage_index - 1;
  auto& arrivals = (stages_[next_stage].*inbox).emplace_back();
  for (uint32_t index = 0; index < stage_size; ++index) {
    arrivals.push_back(schedule_.AddSend({first_rank + index, next_stage * stage_size + index,
                                          activation_bytes_ / shape_.tensor_count}));
  }
  return true;
}

void TrainingJob::AddLayer(Rank first_rank, Duration computing_time) {
  const Rank end_rank = first_rank + shape_.GetStageSize();
  const auto add_all_to_alls = [&](bool is_return) {
    for (Rank rank = first_rank; rank < end_rank;
         rank += shape_.expert_count * shape_.tensor_count) {
      for (uint32_t shard = 0; shard < shape_.tensor_count; ++shard)
        AddAllToAll(rank + shard, is_return);
    }
  };
  add_all_to_alls(false);
  for (Rank rank = first_rank; rank < end_rank; ++rank)
    schedule_.AddComputation(rank, computing_time);
  add_all_to_alls(true);
  for (Rank rank = first_rank; rank < end_rank; rank += shape_.tensor_count) {
    AddAllReduce(rank, shape_.tensor_count, 1, activation_bytes_);
  }
}

// A ring: reduce-scatter, then all-gather.
void TrainingJob::AddAllReduce(Rank first_rank, uint32_t count, uint32_t stride,
                               double size_bytes) {
  std::vector<Transfer> transfers;
  for (uint32_t index = 0; index < count; ++index) {
    transfers.push_back({first_rank + index * stride, first_rank + (index + 1) % count * stride,
                         size_bytes / count});
  }
  for (uint32_t exchange = 0; exchange < 2 * (count - 1); ++exchange)
    schedule_.AddExchange(transfers);
}

void TrainingJob::AddAllToAll(Rank first_rank, bool is_return) {
  const uint32_t count = shape_.expert_count;
  const uint32_t stride = shape_.tensor_count;
  std::vector<Transfer> transfers;
  for (uint32_t source = 0; source < count; ++source) {
    for (uint32_t shift = 1; shift < count; ++shift) {
      const uint32_t destination = (source + shift) % count;
      transfers.push_back(
          {first_rank + source * stride, first_rank + destination * stride,
           activation_bytes_ / stride * expert_shares_[is_return ? source : destination]});
    }
  }
  schedule_.AddExchange(transfers);
}

}  // namespace

void AddTraining(WorkloadBuilder& builder) {
  constexpr uint8_t kAf41 = 34;
  builder.SetDefaultDscp(kAf41);
  TrainingJob job(builder);
  for (uint32_t step = 0; step < builder.options.step_count.value_or(kDefaultStepCount); ++step) {
    job.AddStep(step);
    if (builder.flows.size() == 0) {
      throw InputError("the job sends nothing between servers; raise --pp or --dp");
    }
  }
}

}  // namespace suvi
