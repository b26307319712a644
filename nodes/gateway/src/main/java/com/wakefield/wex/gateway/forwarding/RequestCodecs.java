package com.wakefield.wex.gateway.forwarding;

import com.wakefield.wex.protocol.Frame;
import com.wakefield.wex.protocol.Requests;
import com.wakefield.wex.protocol.attribute.AttributeDecoder;
import com.wakefield.wex.protocol.codec.OrderInputDecoder;
import com.wakefield.wex.protocol.codec.OrderInputEncoder;
import com.wakefield.wex.protocol.codec.OrderRequestDecoder;

/**
 * The views of the request that a gateway is handling, and of the input that it becomes. All logins share them: a read
 * has only a few requests, and a dozen objects per login would not be in the CPU cache.
 */
public record RequestCodecs(
        OrderRequestDecoder request,
        AttributeDecoder attributes,
        OrderInputEncoder inputEncoder,
        OrderInputDecoder input) {

    public static RequestCodecs create() {
        OrderInputEncoder encoder = new OrderInputEncoder();
        OrderInputDecoder input =
                new Frame().wrap(Requests.allocateInput(encoder), 0).decode(new OrderInputDecoder());
        return new RequestCodecs(new OrderRequestDecoder(), new AttributeDecoder(), encoder, input);
    }
}
