#include "cluster/gateway/gateway.h"
