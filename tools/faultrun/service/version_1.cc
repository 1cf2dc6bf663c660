#include "witness.h"

TH_ROUTE("POST /combined", witness::Census<1, true>);
TH_ROUTE("POST /separate", witness::Census<1, false>);
