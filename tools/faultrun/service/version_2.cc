#include "witness.h"

TH_ROUTE("POST /combined", witness::Census<2, true>);
TH_ROUTE("POST /separate", witness::Census<2, false>);
