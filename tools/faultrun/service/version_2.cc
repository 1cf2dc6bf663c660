#include "labels.h"
#include "ledger.h"
#include "witness.h"

TH_ROUTE("POST /separate", witness::ByPartition<2>);
TH_ROUTE("POST /combined", witness::ByKey<2>);
TH_ROUTE("POST /cached", witness::ByRow<2>);
TH_ROUTE("POST /window", witness::Window<2>);
TH_ROUTE("POST /ledger/tops", ledger::Tops<2>);
TH_ROUTE("POST /ledger/summary", ledger::Summary<2>);
TH_ROUTE("POST /ledger/fees", ledger::Fees<2>);
TH_ROUTE("POST /labels", labels::RowsByLabel);
