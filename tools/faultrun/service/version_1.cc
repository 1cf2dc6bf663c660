#include "labels.h"
#include "ledger.h"
#include "witness.h"

TH_ROUTE("POST /separate", witness::ByPartition<1>);
TH_ROUTE("POST /combined", witness::ByKey<1>);
TH_ROUTE("POST /cached", witness::ByRow<1>);
TH_ROUTE("POST /window", witness::Window<1>);
TH_ROUTE("POST /ledger/tops", ledger::Tops<1>);
TH_ROUTE("POST /ledger/summary", ledger::Summary<1>);
TH_ROUTE("POST /ledger/fees", ledger::Fees<1>);
TH_ROUTE("POST /labels", labels::RowsByLabel);
