#include "ledger.h"
#include "witness.h"

TH_ROUTE("POST /separate", witness::Census<1, witness::Mode::separate>);
TH_ROUTE("POST /combined", witness::Census<1, witness::Mode::combined>);
TH_ROUTE("POST /cached", witness::Census<1, witness::Mode::cached>);
TH_ROUTE("POST /window", witness::Window<1>);
TH_ROUTE("POST /ledger/tops", ledger::Tops<1>);
TH_ROUTE("POST /ledger/summary", ledger::Summary<1>);
TH_ROUTE("POST /ledger/fees", ledger::Fees<1>);
