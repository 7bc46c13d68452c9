#pragma once

#include "cluster/zones/zone_survey.h"
#include "simulator/simulated_cluster.h"

namespace seqsplit::simulator {

// Runs the real zone survey from the scheduler's view. Its flows take their time, and get their
// rates from the network's capacities with 5% noise, but do not slow other traffic.
class SimulatedSurvey {
 public:
  SimulatedSurvey(Environment& environment, SimulatedCluster& cluster)
      : environment_(environment), cluster_(cluster) {
    SurveyNextNode();
  }

 private:
  void SurveyNextNode();

  Environment& environment_;
  SimulatedCluster& cluster_;
  SurveySchedule schedule_;
  int measurement_count_ = 0;
};

}  // namespace seqsplit::simulator
