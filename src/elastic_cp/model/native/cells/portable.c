#define KERNEL kernel_portable
#define TARGET
#define LANES 8
#include "loops.h"
