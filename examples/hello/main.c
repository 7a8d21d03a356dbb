#include "greet.h"

int main(void) {
  greet("quarry");
  return 0;
}
