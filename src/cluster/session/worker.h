#include "cluster/worker/worker.h"
