// Prints the primes below a limit.
#include <cstdio>
#include <cstdlib>
#include <vector>

int main(int argc, char **argv) {
  std::vector<bool> composite(argc > 1 ? std::atoi(argv[1]) : 0);
  for (size_t n = 2; n < composite.size(); n++) {
    if (composite[n]) continue;
    std::printf("%zu\n", n);
    for (size_t multiple = n * n; multiple < composite.size(); multiple += n) composite[multiple] = true;
  }
}
