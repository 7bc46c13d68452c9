#include "cluster/gateway/request_log.h"
