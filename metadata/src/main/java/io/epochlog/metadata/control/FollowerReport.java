package io.epochlog.metadata.control;

import io.epochlog.metadata.BrokerIncarnation;
import java.util.List;

/** One leader's comparison of its followers. A follower that it could not compare is in neither list. */
public record FollowerReport(List<BrokerIncarnation> slowFollowers, List<BrokerIncarnation> otherFollowers) {}
