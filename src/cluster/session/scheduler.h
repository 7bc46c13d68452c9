#include "cluster/scheduler/scheduler.h"
