// Times MPI_Allreduce, and checks its result. Usage: mpi_all_reduce BYTES STEPS
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  int rank = 0;
  int rank_count = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &rank_count);
  if (argc != 3) MPI_Abort(MPI_COMM_WORLD, 2);
  const int count = atoi(argv[1]) / (int)sizeof(int);
  int* values = calloc(count, sizeof(int));
  int* sums = calloc(count, sizeof(int));

  // Step 0 opens the connections.
  for (int step = 0; step <= atoi(argv[2]); ++step) {
    for (int index = 0; index < count; ++index) values[index] = index + rank * step;
    MPI_Barrier(MPI_COMM_WORLD);
    const double start_s = MPI_Wtime();
    MPI_Allreduce(values, sums, count, MPI_INT, MPI_SUM, MPI_COMM_WORLD);
    const double duration_s = MPI_Wtime() - start_s;
    double slowest_s = 0;
    MPI_Reduce(&duration_s, &slowest_s, 1, MPI_DOUBLE, MPI_MAX, 0, MPI_COMM_WORLD);
    for (int index = 0; index < count; ++index) {
      if (sums[index] == rank_count * index + step * rank_count * (rank_count - 1) / 2) continue;
      fprintf(stderr, "rank %d has a wrong sum at index %d in step %d\n", rank, index, step);
      MPI_Abort(MPI_COMM_WORLD, 1);
    }
    if (rank == 0) printf("step %d: %.3f s%s\n", step, slowest_s, step == 0 ? " (warm-up)" : "");
    fflush(stdout);
  }
  free(values);
  free(sums);
  return MPI_Finalize();
}
